use serde::Deserialize;

/// For the last fields of a record, which in an earlier format ends before them.
pub(crate) fn added_later<'de, D, T>(rest: D) -> Result<T, D::Error>
where
    D: serde::Deserializer<'de>,
    T: Default + Deserialize<'de>,
{
    Ok(T::deserialize(rest).unwrap_or_default())
}
