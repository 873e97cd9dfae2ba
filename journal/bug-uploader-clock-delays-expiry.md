# An uploader's clock that was ahead delayed an expiry

**Found by** `log_expires_safely_under_random_faults`, in one run. It was a regression of the unreleased uploader's time in each segment.

**Symptom.** Two idle timelines had not expired their first segment 90 s after the load, with a `max_age` of 3 s.

**Cause.** A node had uploaded both segments 12 ms after its clock had jumped 296 s ahead. A segment is as young as the later of two clocks shows. A later segment dates one that is in the future,
but an idle timeline has none that the search may use. So the delay equals the clock's error, however large.

**Fix.** An uploader's time over 30 s in the future yields to the store's, if the store's clock has been read. One clock is then proved wrong, so an early expiry needs a second.

**Cost.** No request or format changes. While an uploader's time is in the future, only the store's clock protects that segment.

**On a directory store,** the modification time is the later of the two, so the delay stayed. If it is in the future, the file's change time now stands for the store's: only the file server sets it, and a copy or `chmod` only makes it later.
The test is `file_whose_upload_time_is_in_the_future_is_dated_by_its_file_server`.

**Test.** `only_an_upload_time_in_the_future_yields_to_the_stores`. It was not run without the fix. The scenario failed 3 of 12 parallel runs before, one of them at `c8337474`, and none of 12 after.
