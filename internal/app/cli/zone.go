package cli

import (
	"context"
	"reflect"
	"time"
)

// zoneSpanYears is how far before and after the present a Zone records changes of the UTC offset.
const zoneSpanYears = 20

// Zone is a time zone that can be sent to another process, oldest period first. The nil Zone is time.Local.
type Zone []ZonePeriod

// ZonePeriod is the UTC offset that applies from Start.
type ZonePeriod struct {
	Start         time.Time
	OffsetSeconds int
}

type zoneKey struct{}

// NewZone returns the offsets of now's location within zoneSpanYears of now.
func NewZone(now time.Time) (zone Zone) {
	for start, end := now.AddDate(-zoneSpanYears, 0, 0), now.AddDate(zoneSpanYears, 0, 0); start.Before(end); {
		_, offsetSeconds := start.Zone()
		zone = append(zone, ZonePeriod{start.UTC(), offsetSeconds})
		switch _, next := start.ZoneBounds(); {
		case next.IsZero():
			return zone
		case next.After(start):
			start = next
		default: // On the last day of a leap year, ZoneBounds can return an end that is not after start.
			start = start.Add(time.Hour)
		}
	}
	return zone
}

// WithZone returns a context under which Print writes the times of a JSON value in zone.
func WithZone(ctx context.Context, zone Zone) context.Context {
	return context.WithValue(ctx, zoneKey{}, zone)
}

// FormatTime returns t in z to the minute, or "-" for the zero time.
func (z Zone) FormatTime(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return z.convertTime(t).Format("2006-01-02 15:04")
}

func (z Zone) convertTime(t time.Time) time.Time {
	if len(z) == 0 {
		return t.Local()
	}
	index := len(z) - 1
	for index > 0 && z[index].Start.After(t) {
		index--
	}
	return t.In(time.FixedZone("", z[index].OffsetSeconds))
}

// convertTimes returns a copy of value in which each nonzero time that JSON would encode is in z.
func (z Zone) convertTimes(value reflect.Value) reflect.Value {
	if value.IsZero() {
		return value
	}
	if t, isTime := reflect.TypeAssert[time.Time](value); isTime {
		return reflect.ValueOf(z.convertTime(t))
	}
	converted := reflect.New(value.Type()).Elem()
	converted.Set(value)
	switch value.Kind() {
	case reflect.Interface:
		converted.Set(z.convertTimes(value.Elem()))
	case reflect.Pointer:
		converted.Set(reflect.New(value.Type().Elem()))
		converted.Elem().Set(z.convertTimes(value.Elem()))
	case reflect.Struct:
		for index := range value.NumField() {
			if field := converted.Field(index); field.CanSet() {
				field.Set(z.convertTimes(field))
			}
		}
	case reflect.Slice:
		converted.Set(reflect.MakeSlice(value.Type(), value.Len(), value.Len()))
		for index := range value.Len() {
			converted.Index(index).Set(z.convertTimes(value.Index(index)))
		}
	case reflect.Map:
		converted.Set(reflect.MakeMap(value.Type()))
		for key, element := range value.Seq2() {
			converted.SetMapIndex(key, z.convertTimes(element))
		}
	}
	return converted
}
