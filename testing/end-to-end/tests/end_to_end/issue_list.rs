//! The issues in `docs/known-issues.md` are exactly those that a test shows.

use std::collections::BTreeSet;
use std::fs::read_to_string;
use std::path::Path;

#[test]
fn documentation_lists_every_expected_failure_and_no_other() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut tested_names = BTreeSet::new();
    let directories = ["crates", "testing"].map(|name| walkdir::WalkDir::new(root.join(name)));
    for entry in directories.into_iter().flatten().flatten() {
        if entry
            .path()
            .extension()
            .is_some_and(|extension| extension == "rs")
        {
            let source = read_to_string(entry.path()).unwrap();
            let definitions = source.split(concat!("fn known", "_issue_")).skip(1);
            tested_names.extend(definitions.map(|text| text.split('(').next().unwrap().to_owned()));
        }
    }
    let document = read_to_string(root.join("docs/known-issues.md")).unwrap();
    let lines = document.lines().filter(|line| line.starts_with("- "));
    let lists = lines.map(|line| line.rsplit_once("* ").unwrap().1);
    let names = lists.flat_map(|list| list.split(", "));
    let listed_names = names
        .map(|name| name.trim_matches('`').to_owned())
        .collect();
    let difference = Vec::from_iter(tested_names.symmetric_difference(&listed_names));
    assert!(difference.is_empty(), "{difference:?}");
}

#[test]
fn readme_has_the_title_of_every_known_issue_and_no_other() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let document = read_to_string(root.join("docs/known-issues.md")).unwrap();
    let entries = document.lines().filter(|line| line.starts_with("- "));
    let titles = entries.map(|line| line.split("**").nth(1).unwrap());
    let readme = read_to_string(root.join("README.md")).unwrap();
    let (_, section) = readme.split_once("## Known issues").unwrap();
    let lines = section.lines().filter_map(|line| line.strip_prefix("- "));
    assert_eq!(Vec::from_iter(lines), Vec::from_iter(titles));
}
