//! Writes a message with each [`Time`] in it converted, so that no field can be forgotten.
//!
//! Operators speak UTC, and the authority's own time may be ahead of that. Serde names each newtype that it writes,
//! which is how a time is told from other numbers.

use postern_wire::Time;
use serde::de::DeserializeOwned;
use serde::ser::{self, Serialize, Serializer};

/// Its JSON, with each time converted.
pub(crate) fn to_json(message: &impl Serialize, convert: &dyn Fn(Time) -> Time) -> Vec<u8> {
    serde_json::to_vec(&Retimed { inner: message, convert, is_time: false })
        .expect("messages have only text keys")
}

/// A copy with each time converted.
pub fn retimed<T: Serialize + DeserializeOwned>(message: &T, convert: impl Fn(Time) -> Time) -> T {
    serde_json::from_slice(&to_json(message, &convert)).expect("a message reads as it was written")
}

/// Wraps a value, a serializer, or the serializer of a list or a map.
struct Retimed<'a, T> {
    inner: T,
    convert: &'a dyn Fn(Time) -> Time,
    /// Whether it is the number inside a [`Time`].
    is_time: bool,
}

impl<'a, T> Retimed<'a, T> {
    fn wrap<U>(&self, inner: U) -> Retimed<'a, U> {
        Retimed { inner, convert: self.convert, is_time: false }
    }
}

impl<T: Serialize + ?Sized> Serialize for Retimed<'_, &T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.inner.serialize(Retimed { is_time: self.is_time, ..self.wrap(to) })
    }
}

type Name = &'static str;

macro_rules! plain {
    ($($method:ident($($argument:ident: $kind:ty),*);)*) => {$(
        fn $method(self, $($argument: $kind),*) -> Result<S::Ok, S::Error> {
            self.inner.$method($($argument),*)
        }
    )*};
}

macro_rules! compound {
    ($($method:ident($($argument:ident: $kind:ty),*) -> $parts:ident;)*) => {$(
        type $parts = Retimed<'a, S::$parts>;

        fn $method(self, $($argument: $kind),*) -> Result<Self::$parts, S::Error> {
            Ok(Retimed { inner: self.inner.$method($($argument),*)?, convert: self.convert, is_time: false })
        }
    )*};
}

impl<'a, S: Serializer> Serializer for Retimed<'a, S> {
    type Ok = S::Ok;
    type Error = S::Error;

    fn serialize_u64(self, number: u64) -> Result<S::Ok, S::Error> {
        self.inner.serialize_u64(if self.is_time { (self.convert)(Time(number)).0 } else { number })
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        name: Name,
        value: &T,
    ) -> Result<S::Ok, S::Error> {
        let value = Retimed { is_time: name == "Time", ..self.wrap(value) };
        self.inner.serialize_newtype_struct(name, &value)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        variant: Name,
        value: &T,
    ) -> Result<S::Ok, S::Error> {
        let value = self.wrap(value);
        self.inner.serialize_newtype_variant(name, index, variant, &value)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        let value = self.wrap(value);
        self.inner.serialize_some(&value)
    }

    plain! {
        serialize_bool(value: bool);
        serialize_i8(value: i8);
        serialize_i16(value: i16);
        serialize_i32(value: i32);
        serialize_i64(value: i64);
        serialize_u8(value: u8);
        serialize_u16(value: u16);
        serialize_u32(value: u32);
        serialize_f32(value: f32);
        serialize_f64(value: f64);
        serialize_char(value: char);
        serialize_str(value: &str);
        serialize_bytes(value: &[u8]);
        serialize_none();
        serialize_unit();
        serialize_unit_struct(name: Name);
        serialize_unit_variant(name: Name, index: u32, variant: Name);
    }

    compound! {
        serialize_seq(length: Option<usize>) -> SerializeSeq;
        serialize_tuple(length: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, length: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeTupleVariant;
        serialize_map(length: Option<usize>) -> SerializeMap;
        serialize_struct(name: Name, length: usize) -> SerializeStruct;
        serialize_struct_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeStructVariant;
    }
}

macro_rules! parts {
    ($($parts:ident: $($method:ident($($key:ident)?)),*;)*) => {$(
        impl<S: ser::$parts> ser::$parts for Retimed<'_, S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($key: Name,)? value: &T) -> Result<(), S::Error> {
                let value = self.wrap(value);
                self.inner.$method($($key,)? &value)
            })*

            fn end(self) -> Result<S::Ok, S::Error> {
                self.inner.end()
            }
        }
    )*};
}

parts! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(key);
    SerializeStructVariant: serialize_field(key);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use postern_wire::TimeBounds;

    use super::*;
    use crate::Validity;

    #[test]
    fn every_time_is_converted_and_no_other_number() {
        let message = |time| {
            let (bounds, terms) =
                (TimeBounds { early: time, late: time }, [Validity::ForMs(7), Validity::Until(time)]);
            (7_u64, Some(time), vec![bounds], BTreeMap::from([("terms".to_owned(), terms)]))
        };
        assert_eq!(retimed(&message(Time(7)), |time| Time(time.0 + 2)), message(Time(9)));
    }
}
