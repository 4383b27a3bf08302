//! TOML files as people save them: any line ending, UTF-8 or UTF-16, keys in any letter case.

use std::{fmt, fs, io::Read, path::Path};

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeOwned, IntoDeserializer},
};
use toml::{
    Spanned,
    de::{DeTable, DeValue},
};

const MAX_FILE_BYTES: u64 = 64 << 20;

/// A mistake in a file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct FileError {
    /// The file.
    pub file: String,
    /// The line, where one is to blame.
    pub line: Option<usize>,
    /// What is wrong.
    pub cause: String,
}

impl fmt::Display for FileError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line {
            Some(line) => write!(f, "{}:{line}: {}", self.file, self.cause),
            None => write!(f, "{}: {}", self.file, self.cause),
        }
    }
}

/// A file's name and text.
#[derive(Clone, Debug)]
pub struct Text {
    /// The name to show in errors.
    pub file: String,
    /// The contents.
    pub text: String,
}

/// Reads a text file.
pub fn read(path: &Path) -> Result<Text, FileError> {
    let file = path.display().to_string();
    let fail = |cause: String| FileError { file: file.clone(), line: None, cause };
    let mut bytes = Vec::new();
    let length = fs::File::open(path)
        .and_then(|opened| opened.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
        .map_err(|error| fail(error.to_string()))?;
    if length as u64 > MAX_FILE_BYTES {
        return Err(fail("it is larger than the limit of 64 MiB".into()));
    }
    let (text, _, malformed) = encoding_rs::UTF_8.decode(&bytes);
    let text = Text { file, text: text.replace("\r\n", "\n").replace('\r', "\n") };
    match text.text.find(char::REPLACEMENT_CHARACTER) {
        Some(at) if malformed => Err(text.error(Some(at), "this is not UTF-8; save the file as UTF-8")),
        _ => Ok(text),
    }
}

/// Parses TOML.
pub fn parse<T: DeserializeOwned>(text: &Text) -> Result<T, FileError> {
    if text.text.trim().is_empty() {
        return Err(text.error(None, "the file is empty"));
    }
    T::deserialize(toml::Deserializer::from(text.table()?)).map_err(|error| text.toml_error(&error))
}

/// For `deserialize_with`: one of a fixed set of lower-case words, in any letter case.
pub fn word<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    T::deserialize(String::deserialize(deserializer)?.trim().to_lowercase().into_deserializer())
}

/// The same, for a key that may be absent.
pub fn some_word<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<Option<T>, D::Error> {
    word(from).map(Some)
}

/// What a word processor or a web page puts in place of a space, a quote or a dash, looking the same.
fn is_typeset(c: char) -> bool {
    (c.is_whitespace() && !c.is_ascii()) || matches!(c, '\u{200b}'..='\u{201f}' | '\u{2212}' | '\u{feff}')
}

impl Text {
    /// An error at a top-level key, or at one entry of an array of tables.
    pub fn error_at(&self, key: &str, entry: Option<usize>, cause: &str) -> FileError {
        let start = self.table().ok().and_then(|table| {
            let value = table.get_ref().get(key)?;
            match entry {
                Some(entry) => Some(value.get_ref().as_array()?.get(entry)?.span().start),
                None => Some(value.span().start),
            }
        });
        self.error(start, cause)
    }

    fn error(&self, offset: Option<usize>, cause: &str) -> FileError {
        let line =
            offset.map(|offset| 1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count());
        FileError { file: self.file.clone(), line, cause: cause.to_owned() }
    }

    fn toml_error(&self, error: &toml::de::Error) -> FileError {
        let mut error = self.error(error.span().map(|span| span.start), error.message().trim());
        error.cause = error.cause.replace("expected f64", "expected a number");
        let line = error.line.and_then(|line| self.text.lines().nth(line - 1)).unwrap_or_default();
        if let Some(found) = line.chars().take_while(|&c| c != '#').find(|&c| is_typeset(c)) {
            let code = u32::from(found);
            error.cause +=
                &format!(". The line has U+{code:04X}: retype its spaces, quotes and dashes as plain ones");
        }
        error
    }

    fn table(&self) -> Result<Spanned<DeTable<'_>>, FileError> {
        let mut table = DeTable::parse(&self.text).map_err(|error| self.toml_error(&error))?;
        self.lower_keys(table.get_mut())?;
        Ok(table)
    }

    fn lower_keys(&self, table: &mut DeTable<'_>) -> Result<(), FileError> {
        for (key, mut value) in std::mem::take(table) {
            self.lower_keys_within(value.get_mut())?;
            let lower = Spanned::new(key.span(), key.get_ref().to_lowercase().into());
            if table.insert(lower, value).is_some() {
                let cause = format!("`{}` appears in two letter cases; use one", key.get_ref());
                return Err(self.error(Some(key.span().start), &cause));
            }
        }
        Ok(())
    }

    fn lower_keys_within(&self, value: &mut DeValue<'_>) -> Result<(), FileError> {
        match value {
            DeValue::Table(table) => self.lower_keys(table),
            DeValue::Array(array) => {
                array.iter_mut().try_for_each(|item| self.lower_keys_within(item.get_mut()))
            }
            _ => Ok(()),
        }
    }
}
