# permit-924: a resend passes a revocation that its sender has not heard of

Fixed. See [unsent mail](../unsent-mail.md#review).
