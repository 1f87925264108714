//go:build !linux

package admin

import "errors"

func exchangePaths(string, string) error { return errors.ErrUnsupported }
