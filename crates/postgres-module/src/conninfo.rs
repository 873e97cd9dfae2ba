//! A parsed `primary_conninfo`.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::null_mut;

/// libpq's `PQconninfoOption`.
#[repr(C)]
struct LibpqOption {
    keyword: *const c_char,
    defaults: [*const c_char; 2],
    value: *const c_char,
    labels: [*const c_char; 2],
    display_width: c_int,
}

type ParseOptions = unsafe extern "C" fn(*const c_char, *mut *mut c_char) -> *mut LibpqOption;
type FreeOptions = unsafe extern "C" fn(*mut LibpqOption);

/// Each keyword with its value, which can have any encoding.
pub(crate) struct Conninfo(Vec<(Vec<u8>, Vec<u8>)>);

impl Conninfo {
    /// Returns `None` if `text` is invalid, or the server has not loaded libpq.
    pub(crate) unsafe fn parse(text: *const c_char) -> Option<Self> {
        unsafe {
            let find_symbol = |name: &CStr| libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
            let parse = find_symbol(c"PQconninfoParse");
            let parse = std::mem::transmute::<*mut c_void, Option<ParseOptions>>(parse)?;
            let free = find_symbol(c"PQconninfoFree");
            let free = std::mem::transmute::<*mut c_void, Option<FreeOptions>>(free)?;
            let array = parse(text, null_mut());
            array.as_ref()?;
            let copy_text = |text| CStr::from_ptr(text).to_bytes().to_vec();
            let options = (0..)
                .map(|index| &*array.add(index))
                .take_while(|option| !option.keyword.is_null())
                .filter(|option| !option.value.is_null())
                .map(|option| (copy_text(option.keyword), copy_text(option.value)))
                .collect();
            free(array);
            Some(Self(options))
        }
    }

    pub(crate) fn find_value(&self, keyword: &str) -> Option<&str> {
        let option = self.0.iter().find(|option| option.0 == keyword.as_bytes());
        str::from_utf8(&option?.1).ok()
    }

    /// The last value of a keyword applies.
    pub(crate) fn append_value(&mut self, keyword: &str, value: String) {
        self.0.push((keyword.into(), value.into()));
    }

    /// Moves the first `host_count` hosts to the end. Each list has one entry for all hosts, or one for each.
    pub(crate) fn rotate_hosts(&mut self, host_count: usize) {
        for (keyword, value) in &mut self.0 {
            if matches!(&keyword[..], b"host" | b"hostaddr" | b"port") {
                let mut entries = Vec::from_iter(value.split(|&byte| byte == b','));
                let index = host_count % entries.len();
                entries.rotate_left(index);
                *value = entries.join(&b',');
            }
        }
    }

    pub(crate) fn format_text(&self) -> Option<CString> {
        let mut text = Vec::new();
        for (keyword, value) in &self.0 {
            text.extend(keyword.iter().chain(b"='"));
            // A backslash quotes any byte.
            text.extend(value.iter().flat_map(|&byte| [b'\\', byte]));
            text.extend(b"' ");
        }
        CString::new(text).ok()
    }
}
