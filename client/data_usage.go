package client

import "fmt"

// DataUsage is a lasting choice between speed and traffic. The entry sees which one a member uses.
type DataUsage string

// The values of DataUsage, from the most traffic to the least.
const (
	// DataNormal is the default.
	DataNormal DataUsage = "normal"
	// DataLow reads through the mix only, at two records a second, and uses at most 25 MB an hour.
	DataLow DataUsage = "low"
	// DataSaver keeps the background schedule, and uses under 15 MB a day.
	DataSaver DataUsage = "saver"
)

// SetDataUsage changes the setting, which the profile keeps.
func (c *Client) SetDataUsage(usage DataUsage) error {
	if usage != DataNormal && usage != DataLow && usage != DataSaver {
		return fmt.Errorf("%w: the data usage is %q, expected normal, low or saver", ErrInvalidArgument, usage)
	}
	return c.runTransaction(func() error {
		c.profile.DataUsage = usage
		c.saveRecord(&c.profile)
		c.applyDataUsage()
		return nil
	})
}

// SetBackground selects the background schedule, with one slot in 40 s, until the client is closed or the
// next call. The entry sees which schedule a member uses. With DataSaver, it is always that one.
func (c *Client) SetBackground(isBackground bool) {
	_ = c.runTransaction(func() error { // A stopped client has no schedule.
		c.isBackgroundRequested = isBackground
		c.applyDataUsage()
		return nil
	})
}

func (c *Client) applyDataUsage() {
	c.isBackground = c.isBackgroundRequested || c.profile.DataUsage == DataSaver
	c.session.SetBackground(c.isBackground)
	c.session.SetLowData(c.profile.DataUsage == DataLow)
	c.updateLiveReads()
}
