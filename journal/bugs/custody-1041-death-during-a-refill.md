# Phones waited for a relay that died while another was refilling its disk

[The third custodian now covers the restarted one's earlier boots](../proofs-in-place-of-waits.md#a-whole-custodian-covers-a-restarted-peers-earlier-boots).
