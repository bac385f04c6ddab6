package client

import "fmt"

func compareExpectedValue[T comparable](description string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s is %+v, expected %+v", description, actual, expected)
	}
	return nil
}
