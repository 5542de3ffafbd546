# roster-1502: a default lead that is out of use still counts as one (open)

**Found by** a review of the unattended sync, on `postern dev`.

**How it shows.** The server that `--default-lead` names is revoked. A sync still moves people to a new mission without `--new-mission`, and answers "New missions, with the default rule and leads". No order of that mission can come until the server is replaced. By the code, the same goes for a lead that is suspended or has left.

**Cause.** `are_led` in `roster_sync.rs` reads the request's names, and not the leads that can send.
