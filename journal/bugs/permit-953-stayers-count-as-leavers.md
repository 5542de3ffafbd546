# permit-953: those who dropped one of two missions counted as leavers

See [Doubt holds mail](../doubt-holds-mail.md).
