package voter

import "testing"

func TestOnlyRandomGroupIDsAreIgnoredByTheRetention(t *testing.T) {
	for group, expected := range map[string]bool{
		"billing": false, "billing-2027": false, "billing-20270110": false, "feed2027": false, "2027feed": false, "depot-10115-v2": false,
		"billingReconciliation2027": false, "reface2027a": false, "my-console-consumer-7": false,
		"console-consumer-7": true, "monitor-5b2c90d1": true, "monitor_5B2C90D1_reader": true, "anonymous.12345678-9abc-4def-8123-0a1b2c3d4e5f": true,
	} {
		if actual := isRandomGroupID(group); actual != expected {
			t.Errorf("isRandomGroupID(%q) is %t, expected %t", group, actual, expected)
		}
	}
}
