//! What the revocation report says, whatever has expired, restarted or been replaced.
