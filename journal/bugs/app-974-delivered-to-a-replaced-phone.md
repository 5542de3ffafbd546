# app-974: an unread order stayed "Delivered" after its phone was replaced

Fixed. See [the decision](../app-says-who-has-it.md#a-receipt-is-one-phones).
