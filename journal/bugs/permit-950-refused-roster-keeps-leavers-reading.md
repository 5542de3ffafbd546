# permit-950: one bad cell kept a roster's leavers reading

See [Doubt holds mail](../doubt-holds-mail.md).
