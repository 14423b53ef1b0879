# The sites' image cannot quantize

**Found by:** a model-run test with other libraries.

**How it showed:** By reading, beside [the same gap in the kit](kit-installs-old-records.md), where `--quantize 4bit` failed with "this command needs bitsandbytes".

**Cause:** `Containerfile.site` installs only the extra `privacy`.

**Open.** Left to try: install `quantize` too, and build the image.

**Test:** `test_the_sites_image_can_quantize_as_check_advises` in `tests/platform/test_open_image.py`, which is expected to fail.
