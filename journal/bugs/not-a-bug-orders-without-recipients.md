# `send --mission` without recipients

A tester once saw three of 2,700 such calls fail with no recipients, and did not keep the error. That was before [phone-8](phone-8-done-before-the-directory.md) was fixed, which would explain it.

We ran 2,700 on the real programs, four at a time from two folders, while a member left or joined after every 30th. None failed in that way.
