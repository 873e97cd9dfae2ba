//! Which rack names denote one failure domain.

/// Equal for all spellings of one rack. Treating two racks as one only restricts placement, while
/// treating one as two puts two replicas in one failure domain.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RackKey(String);

impl RackKey {
    /// Ignores case, leading zeros, and everything but letters and digits. Two numbers stay apart,
    /// so `r1-11` differs from `r11-1`.
    pub fn new(name: &str) -> Self {
        let mut key = String::with_capacity(name.len());
        let mut characters = name.chars().peekable();
        while let Some(character) = characters.next() {
            if character.is_ascii_digit() {
                let mut number = String::from(character);
                number.extend(std::iter::from_fn(|| {
                    characters.next_if(char::is_ascii_digit)
                }));
                key.extend(["(", number.trim_start_matches('0'), ")"]);
            } else if character.is_alphanumeric() {
                key.extend(character.to_lowercase());
            }
        }
        Self(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_spellings_of_one_name_share_a_key() {
        for name in ["Rack-1", " rack-1 ", "rack_01", "RACK1", "rack\u{2013}1"] {
            assert_eq!(RackKey::new(name), RackKey::new("rack-1"), "{name}");
        }
        let names = [
            "rack",
            "rack-0",
            "rack-1",
            "rack-10",
            "rack-1a",
            "r1-11",
            "r11-1",
            "机架甲",
            "机架乙",
        ];
        let keys = std::collections::BTreeSet::from(names.map(RackKey::new));
        assert_eq!(keys.len(), names.len());
    }
}
