# app-979: a replacement's link was lost on the old phone

Fixed. See [the decision](../app-says-who-has-it.md#smaller-ones).
