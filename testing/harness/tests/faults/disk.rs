//! Corrupt blocks, snapshots and restores.

use std::fs;

use walbroker_harness::faults::disk::{
    CorruptedBlock, corrupt_block, restore_directory, snapshot_directory,
};

#[test]
fn corruption_changes_one_written_block() {
    let directory = tempfile::tempdir().unwrap();
    assert!(corrupt_block(directory.path(), 1).is_err());
    let path = directory.path().join("file");
    let mut content = vec![0; 1 << 20];
    content[8192..12288].fill(0x0f);
    fs::write(&path, &content).unwrap();
    assert_eq!(
        corrupt_block(directory.path(), 1).unwrap(),
        CorruptedBlock {
            path: path.clone(),
            offset: 8192
        }
    );
    content[8192..12288].fill(0xf0);
    assert!(fs::read(path).unwrap() == content);
}

#[test]
fn restore_returns_the_directory_to_its_snapshot() {
    let directory = tempfile::tempdir().unwrap();
    let [data, snapshot] = ["data", "snapshot"].map(|name| directory.path().join(name));
    fs::create_dir_all(data.join("nested")).unwrap();
    fs::write(data.join("nested/file"), "old").unwrap();
    assert!(restore_directory(&snapshot, &data).is_err());
    snapshot_directory(&data, &snapshot).unwrap();
    fs::write(data.join("nested/file"), "new").unwrap();
    fs::write(data.join("added"), "new").unwrap();
    restore_directory(&snapshot, &data).unwrap();
    assert_eq!(fs::read_to_string(data.join("nested/file")).unwrap(), "old");
    assert!(!data.join("added").exists());
}
