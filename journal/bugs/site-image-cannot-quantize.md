# The sites' image could not quantize

**Found by:** a model-run test with other libraries.

**How it showed:** By reading, beside [the same gap in the kit](kit-installs-old-records.md), where `--quantize 4bit` failed with "this command needs bitsandbytes".

**Cause:** `Containerfile.site` installed only the extra `privacy`.

**Fix:** It installs `quantize` too. The image has not been built since.

**Test:** `tests/platform/test_site_image.py`.
