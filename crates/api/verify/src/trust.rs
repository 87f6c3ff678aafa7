//! Decides how far a list of signers vouches for the keys behind a verdict.

use anyhow::Result;
use tideline_api::{ArchivedPast, Confirmation, KeyUse, Receipt, SignerList};

/// What is known of the keys that signed the receipt and the archive. Of the variants after the first, a later one says less.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum KeyTrust {
    Unchecked,
    Listed,
    /// Both are listed, but the archive's is no longer in use, and the list confirms what it sealed.
    RetiredSeal,
    /// Something rests on a retired key, and the list is from a version that could not confirm it.
    Unconfirmed,
    /// The list doesn't show whether the receipt's key had been retired by the receipt's snapshot.
    PerhapsRetired,
}

/// Fails if the list refutes a signature. The inner error says why the list can't decide, which counts only
/// once all other checks have passed.
pub(crate) fn trust_in(
    list: &SignerList,
    receipt: &Receipt,
    past: ArchivedPast,
) -> Result<Result<KeyTrust, String>> {
    if has_left_the_list(list, receipt, past) {
        list.check_archive(past)?;
        return Ok(Err("and nothing was found to be false. But the list lacks the receipt's key, which the cluster knew \
             when it sealed the archive. That happens after a restored collection's drop: use a list from the time \
             of the backup"
            .into()));
    }
    let key_use = list.check_receipt(receipt, Some(past))?;
    let is_retired = list.check_archive(past)?.retired;
    Ok(match list.check_history(receipt, past)? {
        Confirmation::Undecided(reason) => Err(format!(
            "both keys are in the list, and nothing was found to be false. But a key is no longer in use, and this \
             list can't tell an honest backup from one that a thief of that key made up: {reason}"
        )),
        Confirmation::ListTooOld => Ok(KeyTrust::Unconfirmed),
        Confirmation::Confirmed if key_use != KeyUse::InUse => Ok(KeyTrust::PerhapsRetired),
        Confirmation::Confirmed if is_retired => Ok(KeyTrust::RetiredSeal),
        Confirmation::Confirmed => Ok(KeyTrust::Listed),
    })
}

/// Whether a key that is in use has named the receipt's key in the seal, and the list lacks that.
fn has_left_the_list(list: &SignerList, receipt: &Receipt, ArchivedPast { seal, .. }: ArchivedPast) -> bool {
    list.is_in_use(&seal.signer)
        && seal.signers.contains(&receipt.signer)
        && list.signers.iter().all(|signer| signer.key != receipt.signer)
}

/// Like [`trust_in`], for a package. A retired key's history counts only if a key that is in use has signed it too, in
/// the package's `seal`.
pub(crate) fn trust_in_package(
    list: &SignerList,
    receipt: &Receipt,
    seal: Option<&Receipt>,
) -> Result<KeyTrust> {
    let is_in_use = |receipt: &Receipt| list.is_in_use(&receipt.signer);
    Ok(match list.check_receipt(receipt, None)? {
        KeyUse::InUse if is_in_use(receipt) => KeyTrust::Listed,
        KeyUse::InUse if seal.is_some_and(is_in_use) => KeyTrust::RetiredSeal,
        KeyUse::InUse => KeyTrust::Unconfirmed,
        _ => KeyTrust::PerhapsRetired,
    })
}

impl KeyTrust {
    pub fn described_for_package(self) -> &'static str {
        match self {
            Self::Unchecked => {
                "That the receipt's key is the cluster's. Whoever makes up a key can make up a receipt and a package
  that agree with each other."
            }
            Self::Listed => "The receipt's key is in the list of the cluster's keys that was supplied for this check.",
            Self::RetiredSeal => {
                "The receipt's key is in the list of the cluster's keys that was supplied for this check. It is no longer
  in use, but a key that is has signed the same history."
            }
            Self::Unconfirmed | Self::PerhapsRetired => {
                "The receipt's key is in the list of the cluster's keys that was supplied for this check, but it is no
  longer in use. Whoever has it could have made up the receipt."
            }
        }
    }

    pub fn described(self) -> &'static str {
        match self {
            Self::Unchecked => {
                "That the two keys are the cluster's. Whoever makes up a key can make up a receipt and an archive
  that agree with each other."
            }
            Self::Listed => "Both keys are in the list of the cluster's keys that was supplied for this check.",
            Self::RetiredSeal => {
                "Both keys are in the list of the cluster's keys that was supplied for this check, but the archive's
  key is no longer in use. The list confirms that the cluster had these writes and settings."
            }
            Self::Unconfirmed => {
                "Both keys are in the list of the cluster's keys that was supplied for this check, but one is no
  longer in use. Whoever has it could have made up an old archive. A new list or backup rules that out."
            }
            Self::PerhapsRetired => {
                "Both keys are in the list of the cluster's keys that was supplied for this check, but the receipt's
  key may have been retired before this snapshot. A thief of that key could have made up who asked and when,
  and what rests on the receipt alone. A list that the key's own cluster gave out at the time can rule that out."
            }
        }
    }
}
