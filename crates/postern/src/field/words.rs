//! Tells recipients and files from the text on `send`'s command line.

use std::path::Path;

use anyhow::{Result, bail};
use clap::{Arg, ArgAction, ArgMatches, Command};

use crate::exit::bad_input;

/// The text may be the last word of the last `--to` or `--attach`, so the words have to be kept by occurrence.
pub(crate) struct Words {
    after_each_to: Vec<Vec<String>>,
    apart: Option<String>,
    after_each_attach: Vec<Vec<String>>,
    ends_with_attach: bool,
}

pub(super) struct Text {
    pub(super) text: String,
    /// It came straight after the names, and so may have been meant as one.
    pub(super) may_be_name: bool,
}

impl Words {
    /// The paths after `--attach`. Call it before [`read`](Self::read).
    pub(super) fn take_paths(&mut self, has_file: bool) -> Result<Vec<String>> {
        let may_have_text = self.ends_with_attach && self.apart.is_none() && !has_file;
        if let Some(words) =
            self.after_each_attach.last_mut().filter(|words| may_have_text && words.len() > 1)
        {
            self.apart = words.pop();
            if let Some(text) = self.apart.as_ref().filter(|text| Path::new(text).is_file()) {
                bail!(bad_input(format!(
                    "{text:?} is a file: add the text, or put -- before it if it is the text"
                )));
            }
        }
        Ok(self.after_each_attach.concat())
    }

    /// The names, and the text unless a file takes its place.
    pub(super) fn read(mut self, has_file: bool, needs_text: bool) -> Result<(Vec<String>, Option<Text>)> {
        let last_to = self.after_each_to.last_mut().filter(|words| words.len() > 1);
        let text = match (self.apart, has_file) {
            (None, true) => None,
            (Some(word), true) => {
                bail!(bad_input(format!(
                    "with --file there is no text; if {word:?} is a name, put it after --to"
                )))
            }
            (Some(text), false) => Some(Text { text, may_be_name: false }),
            (None, false) => match last_to.and_then(Vec::pop) {
                None if !needs_text => None,
                None => bail!(bad_input("give the text to send, after the names, or --file FILE")),
                Some(dash) if dash == "-" => {
                    bail!(bad_input("use `--file -` to send standard input, or `-- -` to send a dash"))
                }
                Some(text) => Some(Text { text, may_be_name: true }),
            },
        };
        Ok((self.after_each_to.concat(), text))
    }
}

impl clap::Args for Words {
    fn augment_args(command: Command) -> Command {
        let to = Arg::new("to").long("to").value_name("NAME").group("recipients").num_args(1..);
        command
            .arg(
                to.action(ArgAction::Append)
                    .help("A recipient. More names may follow it, or it may be repeated"),
            )
            .arg(
                Arg::new("attach")
                    .long("attach")
                    .value_name("FILE")
                    .num_args(1..)
                    .action(ArgAction::Append)
                    .help("Files of up to 1 GiB each, which follow the bundle and hold up no other"),
            )
            .arg(Arg::new("text").value_name("TEXT").help("What to send, as one argument"))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for Words {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let words = |option| {
            let occurrences = matches.get_occurrences::<String>(option).into_iter().flatten();
            occurrences.map(|words| words.cloned().collect()).collect()
        };
        let end_of = |option| matches.indices_of(option).and_then(Iterator::max);
        Ok(Self {
            after_each_to: words("to"),
            after_each_attach: words("attach"),
            ends_with_attach: end_of("attach") > end_of("to"),
            apart: matches.get_one("text").cloned(),
        })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        *self = Self::from_arg_matches(matches)?;
        Ok(())
    }
}
