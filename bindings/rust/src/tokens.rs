use std::os::raw::c_int;

use crate::error::{check, written};
use crate::ffi::{self, TOKEN_SIZE};
use crate::{Clock, Error, Id, Span};

/// An id, and the text that carries its time and timescale to another service.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Token {
    pub id: Id,
    pub text: String,
}

impl Token {
    /// Calls `draw` with the token to follow, and room for the results.
    pub(crate) fn after(
        after: Option<&str>,
        draw: impl FnOnce(Option<&[u8; TOKEN_SIZE]>, &mut Id, &mut [u8; TOKEN_SIZE]) -> c_int,
    ) -> Result<Self, Error> {
        let after = after.map(terminated).transpose()?;
        let (mut id, mut text) = (Id::default(), [0; TOKEN_SIZE]);
        check(draw(after.as_ref(), &mut id, &mut text))?;
        Ok(Self { id, text: ffi::text_of(&text) })
    }
}

fn terminated(token: &str) -> Result<[u8; TOKEN_SIZE], Error> {
    if token.len() >= TOKEN_SIZE || token.contains('\0') {
        return Err(Error::BAD_TOKEN);
    }
    let mut bytes = [0; TOKEN_SIZE];
    bytes[..token.len()].copy_from_slice(token.as_bytes());
    Ok(bytes)
}

// SAFETY: as for the other calls of `Clock`.
impl Clock {
    /// An id with its token, above the token `after`, which must be of this clock's scope.
    pub fn next_token(&self, after: Option<&str>) -> Result<Token, Error> {
        Token::after(after, |after, id, text| unsafe {
            ffi::spanclock_next_token(self.0, after, 0, id, text)
        })
    }

    /// Bounds on this scope's time, at the instant of a token from any of the host's scopes.
    pub fn convert(&self, token: &str) -> Result<Span, Error> {
        let token = terminated(token)?;
        written(|bounds| unsafe { ffi::spanclock_convert(self.0, &token, bounds) })
    }
}
