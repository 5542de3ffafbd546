# phone-933: the first send after a reboot did not reach a replaced phone

See the review in [clocks-and-new-grants.md](../clocks-and-new-grants.md).
