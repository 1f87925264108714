package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatementsAndBalancesReturnTheRequestedTimes(t *testing.T) {
	const year1, year1900, year2300, year9999 = "0001-01-01T00:00:00Z", "1900-01-01T00:00:00Z", "2300-01-01T00:00:00Z", "9999-12-31T23:59:59Z"
	c := getSharedCluster(t)
	account := c.openAccount(t, "us", 100)
	c.requireConfirmed(t, newPayment("us", account, "deposits", 7))
	path := "/v1/accounts/" + account
	for _, test := range []struct{ start, end, expectedStart, expectedEnd, expectedOpening, expectedClosing string }{
		{year1, year9999, year1, year9999, "0", "107"},
		{year2300, year9999, year2300, year9999, "107", "107"},
		{year1, year1900, year1, year1900, "0", "0"},
		{year9999, "", year9999, year9999, "107", "107"},
		{"", year1900, year1900, year1900, "0", "0"},
	} {
		expected := jsonObject{
			"start_time": test.expectedStart, "end_time": test.expectedEnd,
			"opening_balance": test.expectedOpening, "closing_balance": test.expectedClosing,
		}
		require.Subset(t, c.getJSON(t, "us", path+"/statement?start_time="+test.start+"&end_time="+test.end), expected)
	}

	firstPage := c.getJSON(t, "us", path+"/statement?page_size=1&start_time="+year1+"&end_time="+year9999)
	nextPath := fmt.Sprint(path, "/statement?page_token=", firstPage["next_page_token"])
	for _, period := range []string{"", "&start_time=" + year1 + "&end_time=" + year9999} {
		require.Subset(t, c.getJSON(t, "us", nextPath+period), jsonObject{"start_time": year1, "end_time": year9999})
	}
	for _, period := range []string{"&start_time=" + year1900, "&end_time=" + year2300} {
		require.Contains(t, c.sendHTTP(t, httpRequest{region: "us", path: nextPath + period}).body["message"], "another period")
	}
	for at, expected := range map[string]string{year1: "0", year9999: "107"} {
		require.Subset(t, c.getJSON(t, "us", path+"/balance?time="+at), jsonObject{"time": at, "balance": expected})
	}
}
