//! What must hold of every decoder, whatever its input. `tests/` tries seeded mutations of the samples,
//! and `fuzz/` at the root of the repository lets a fuzzer search from the same samples.

mod authority;
mod dial;
mod edits;
mod operator;
mod phone;
mod phone_store;
mod sealed;
mod store;
mod token;
mod tunnel;
mod wire;

pub struct Decoder {
    pub name: &'static str,
    /// Inputs that it takes.
    pub samples: fn() -> Vec<Vec<u8>>,
    /// Returns whether the input was taken, and panics if a property fails.
    pub check: fn(&[u8]) -> bool,
    /// An input takes milliseconds.
    pub is_slow: bool,
}

macro_rules! decoders {
    ($($module:ident::$name:ident $(($slow:ident))?),* $(,)?) => {
        pub const DECODERS: &[Decoder] = &[$(Decoder {
            name: stringify!($name),
            samples: $module::$name::samples,
            check: $module::$name::check,
            is_slow: !stringify!($($slow)?).is_empty(),
        }),*];
    };
}

decoders![
    wire::envelope,
    wire::packed,
    wire::receipt,
    wire::invite,
    wire::lease,
    wire::frame,
    wire::tags,
    wire::placement(slow),
    dial::call,
    dial::knock,
    dial::pass,
    tunnel::wss(slow),
    tunnel::proxy_url,
    tunnel::proxy_answer,
    sealed::body,
    sealed::name,
    sealed::backup_key(slow),
    phone::file_list,
    phone::message,
    phone::ticket,
    phone::invite_link,
    phone::photo(slow),
    token::wake_token(slow),
    token::bearer,
    operator::request,
    operator::sheet,
    operator::time,
    operator::spelling,
    authority::snapshot,
    store::folder,
    store::runs(slow),
    phone_store::vault(slow),
    phone_store::database(slow),
];

pub fn decoder(name: &str) -> &'static Decoder {
    DECODERS.iter().find(|decoder| decoder.name == name).expect("a decoder of that name")
}

fn texts(samples: &[&str]) -> Vec<Vec<u8>> {
    samples.iter().map(|sample| sample.as_bytes().into()).collect()
}
