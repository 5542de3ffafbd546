# app-978: a change of language dropped a draft's photo, and the text went without it

Fixed. See [the decision](../app-says-who-has-it.md#smaller-ones).
